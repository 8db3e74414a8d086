"""Writes the smallest SAS data set that can mark rows as deleted, since no library at hand writes one."""

import struct

import numpy as np

_PAGE, _ROWS_A_PAGE = 4096, 400


def write_sas7bdat(path, values, deleted):
    """One column of numbers named `age`, as 32-bit little-endian SAS saves it."""
    pages = [_description(len(values), int(deleted.sum()))]
    for start in range(0, len(values), _ROWS_A_PAGE):
        rows, gone = values[start : start + _ROWS_A_PAGE], deleted[start : start + _ROWS_A_PAGE]
        head = struct.pack("<12xIHHH2x", 0, 0x0180 if gone.any() else 0x0100, len(rows), 0)
        pages.append((head + rows.astype("<f8").tobytes() + np.packbits(gone).tobytes()).ljust(_PAGE, b"\0"))
    header = bytearray(1024)
    header[12:32] = bytes.fromhex("c2ea8160b31411cfbd92080009c7318c181f1011")
    header[32:40], header[70] = b"\x22\x22\x00\x22\x22\x01\x021", 20
    header[84:92] = b"SAS FILE"
    struct.pack_into("<III8s", header, 196, len(header), _PAGE, len(pages), b"")
    header[216:224] = b"9.0401M0"
    path.write_bytes(header + b"".join(pages))
    return path


def _description(rows, deleted):
    parts = [
        struct.pack("<I16xIII28xI", 0xF7F7F7F7, 8, rows, deleted, 0).ljust(480, b"\0"),
        struct.pack("<II4x", 0xF6F6F6F6, 1),
        struct.pack("<IH26x4s12x", 0xFFFFFFFD, 36, b"age "),
        struct.pack("<IH6xHHH10x", 0xFFFFFFFF, 16, 0, 28, 3),
        struct.pack("<IH6xII2xB9x", 0xFFFFFFFC, 20, 0, 8, 1),
    ]
    page, end = bytearray(_PAGE), _PAGE
    struct.pack_into("<HHH", page, 16, 0, len(parts), len(parts))
    for at, part in enumerate(parts):
        end -= len(part)
        page[end : end + len(part)] = part
        struct.pack_into("<II", page, 24 + 12 * at, end, len(part))
    return bytes(page)
