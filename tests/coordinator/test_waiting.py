import asyncio

from fedeffect.coordinator.waiting import Throttle


async def test_a_crowd_passes_a_throttle_in_order_and_leaves_room_for_others():
    throttle, events = Throttle(4), []

    async def call(number):
        await throttle()
        events.append(number)

    async def other():
        while True:
            events.append("other")
            await asyncio.sleep(0)

    non_contributor = asyncio.create_task(other())
    crowd = [asyncio.create_task(call(number)) for number in range(40)]
    await asyncio.sleep(0)
    crowd.pop(20).cancel()
    await asyncio.gather(*crowd)
    non_contributor.cancel()
    assert [each for each in events if each != "other"] == [n for n in range(40) if n != 20]
    assert all("other" in events[start : start + 5] for start in range(len(events) - 4))
