"""Writes and reads a data frame on the server that the PG* environment variables name."""

import pandas as pd
import sqlalchemy as sql

ROW_COUNT = 2500

engine = sql.create_engine("postgresql+psycopg://")
expected = pd.DataFrame(
    {
        "id": range(ROW_COUNT),
        "region": [f"région {index % 7}" for index in range(ROW_COUNT)],
        "amount": [index / 4 if index % 10 else None for index in range(ROW_COUNT)],
        "is_online": [index % 3 == 0 for index in range(ROW_COUNT)],
        "sold_at": pd.date_range("2026-01-01", periods=ROW_COUNT, freq="min", tz="UTC"),
    }
)
expected.head().to_sql("sale", engine, index=False)
expected.to_sql("sale", engine, index=False, if_exists="replace")

by_name = pd.read_sql("sale", engine)
pd.testing.assert_frame_equal(by_name.sort_values("id", ignore_index=True), expected)

with engine.connect().execution_options(stream_results=True) as connection:
    query = sql.text("SELECT * FROM sale WHERE id >= :first_id ORDER BY id")
    chunks = list(pd.read_sql(query, connection, params={"first_id": 0}, chunksize=1000))
assert [len(chunk) for chunk in chunks] == [1000, 1000, 500]
pd.testing.assert_frame_equal(pd.concat(chunks, ignore_index=True), expected)

with engine.begin() as connection:
    connection.execute(sql.text("DROP TABLE sale"))
print("passed")
