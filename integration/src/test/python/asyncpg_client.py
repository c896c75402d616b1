"""Uses an asyncpg pool on the server that the PG* environment variables name."""

import asyncio
import datetime
import decimal
import uuid

import asyncpg

SLIP_COUNT = 20


def create_slip(slip_id: int) -> tuple:
    return (
        slip_id,
        [slip_id, slip_id + 1, None],
        ["quick pick", 'a "b"'],
        [decimal.Decimal("2.50")],
        [uuid.UUID(int=slip_id)],
        [datetime.datetime(2026, 1, slip_id + 1, tzinfo=datetime.UTC)],
    )


async def insert_slip(pool: asyncpg.Pool, slip: tuple) -> None:
    async with pool.acquire() as connection, connection.transaction():
        await connection.execute("INSERT INTO slip VALUES ($1, $2, $3, $4, $5, $6)", *slip)


async def check_pool(pool: asyncpg.Pool) -> None:
    await pool.execute(
        """CREATE TABLE slip (id bigint PRIMARY KEY, numbers smallint[], tags text[],
                              stakes numeric[], devices uuid[], checked_at timestamptz[])"""
    )
    slips = [create_slip(slip_id) for slip_id in range(SLIP_COUNT)]
    await asyncio.gather(*(insert_slip(pool, slip) for slip in slips[:10]))
    await pool.executemany("INSERT INTO slip VALUES ($1, $2, $3, $4, $5, $6)", slips[10:15])
    await pool.copy_records_to_table("slip", records=slips[15:])

    rows = await pool.fetch("SELECT * FROM slip WHERE id = ANY($1) ORDER BY id", [3, 12, 17, 99])
    assert [tuple(row) for row in rows] == [slips[3], slips[12], slips[17]]
    assert await pool.fetchval("SELECT count(*) FROM slip WHERE numbers @> $1", [5]) == 2

    async with pool.acquire() as connection, connection.transaction():
        cursor = connection.cursor("SELECT * FROM slip ORDER BY id", prefetch=3)
        assert [tuple(row) async for row in cursor] == slips
    await pool.execute("DROP TABLE slip")


async def check_reset(pool: asyncpg.Pool) -> None:
    """A released connection loses its settings and advisory locks."""
    async with pool.acquire() as observer:
        async with pool.acquire() as connection:
            await connection.execute("SET application_name = 'held'; SELECT pg_advisory_lock(7)")
            assert not await observer.fetchval("SELECT pg_try_advisory_lock(7)")
        assert await observer.fetchval("SELECT pg_try_advisory_lock(7)")
        assert await pool.fetchval("SHOW application_name") == ""


async def run_checks() -> None:
    async with asyncpg.create_pool() as pool:
        await check_pool(pool)
        await check_reset(pool)


asyncio.run(run_checks())
print("passed")
