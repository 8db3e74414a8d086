"""Writes the smallest SAS data sets, which can mark rows as deleted, since no library at hand writes one."""

import struct

import numpy as np

_PAGE, _ROW_BYTES_A_PAGE = 4096, 3200
_TEXT_START = 28


def write_sas7bdat(path, values, deleted):
    """One column of numbers named `age`."""
    return write_table(path, {"age": values}, {}, deleted)


def write_table(path, columns, formats, deleted=None):
    """Numbers and text, as 32-bit little-endian SAS saves them."""
    arrays = {name: np.asarray(columns[name]) for name in columns}
    stored = [each.astype("<f8" if each.dtype.kind == "f" else "S") for each in arrays.values()]
    rows = np.rec.fromarrays(stored, names=[*arrays])
    deleted = np.zeros(len(rows), bool) if deleted is None else deleted
    pages, step = [_description(rows, int(deleted.sum()), formats)], _ROW_BYTES_A_PAGE // rows.itemsize
    for start in range(0, len(rows), step):
        some, gone = rows[start : start + step], deleted[start : start + step]
        head = struct.pack("<12xIHHH2x", 0, 0x0180 if gone.any() else 0x0100, len(some), 0)
        pages.append((head + some.tobytes() + np.packbits(gone).tobytes()).ljust(_PAGE, b"\0"))
    header = bytearray(1024)
    header[12:32] = bytes.fromhex("c2ea8160b31411cfbd92080009c7318c181f1011")
    header[32:40], header[70] = b"\x22\x22\x00\x22\x22\x01\x021", 20
    header[84:92] = b"SAS FILE"
    struct.pack_into("<III8s", header, 196, len(header), _PAGE, len(pages), b"")
    header[216:224] = b"9.0401M0"
    path.write_bytes(header + b"".join(pages))
    return path


def _description(rows, deleted, formats):
    text, names, shapes, shown = bytearray(), b"", b"", []

    def placed(word):
        text.extend(word.encode())
        return struct.pack("<HHH", 0, _TEXT_START + len(text) - len(word), len(word))

    for name, (kind, start) in rows.dtype.fields.items():
        names += placed(name) + bytes(2)
        shapes += struct.pack("<II2xBx", start, kind.itemsize, 1 if kind.kind == "f" else 2)
        shown.append(
            struct.pack("<I30x6s12x", 0xFFFFFBFE, placed(formats.get(name, "").rstrip("0123456789.")))
        )
    parts = [
        struct.pack("<I16xIII28xI", 0xF7F7F7F7, rows.itemsize, len(rows), deleted, 0).ljust(480, b"\0"),
        struct.pack("<II4x", 0xF6F6F6F6, len(shown)),
        _subheader(0xFFFFFFFD, bytes(20) + text),
        _subheader(0xFFFFFFFF, names),
        _subheader(0xFFFFFFFC, shapes),
        *shown,
    ]
    page, end = bytearray(_PAGE), _PAGE
    struct.pack_into("<HHH", page, 16, 0, len(parts), len(parts))
    for at, part in enumerate(parts):
        end -= len(part)
        page[end : end + len(part)] = part
        struct.pack_into("<II", page, 24 + 12 * at, end, len(part))
    return bytes(page)


def _subheader(signature, body):
    return struct.pack("<IH6x", signature, len(body) + 8) + body + bytes(8)
