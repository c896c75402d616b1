"""Uses SQLAlchemy's ORM and reflection on the server that the PG* environment variables name."""

import datetime
import decimal

import sqlalchemy as sql
from sqlalchemy import orm
from sqlalchemy.dialects.postgresql import ARRAY, JSONB


class Base(orm.DeclarativeBase):
    pass


class Syndicate(Base):
    __tablename__ = "syndicate"
    __table_args__ = ({"comment": "Players who share tickets"},)

    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    name: orm.Mapped[str] = orm.mapped_column(sql.String(40), unique=True, comment="Public name")
    rules: orm.Mapped[dict | None] = orm.mapped_column(JSONB)
    shares: orm.Mapped[list["Share"]] = orm.relationship(order_by="Share.price")


class Share(Base):
    __tablename__ = "share"
    __table_args__ = (sql.CheckConstraint("price > 0", name="share_is_paid"),)

    id: orm.Mapped[int] = orm.mapped_column(sql.Identity(start=10), primary_key=True)
    syndicate_id: orm.Mapped[int] = orm.mapped_column(sql.ForeignKey(Syndicate.id), index=True)
    price: orm.Mapped[decimal.Decimal] = orm.mapped_column(sql.Numeric(8, 2))
    numbers: orm.Mapped[list[int] | None] = orm.mapped_column(ARRAY(sql.SmallInteger))
    sold_at: orm.Mapped[datetime.datetime] = orm.mapped_column(server_default=sql.func.now())


def check_sessions(engine: sql.Engine) -> None:
    with orm.Session(engine) as session, session.begin():
        shares = [Share(price=price, numbers=[price, 49]) for price in (1, 2, 3)]
        session.add(Syndicate(name="office", rules={"limit": 5}, shares=shares))
        try:
            with session.begin_nested():
                session.add(Syndicate(name="office"))
        except sql.exc.IntegrityError:
            session.add(Syndicate(name="family"))

    with orm.Session(engine) as session, session.begin():
        assert sorted(session.scalars(sql.select(Syndicate.name))) == ["family", "office"]
        has_limit = Syndicate.rules["limit"].as_integer() == 5
        office = session.scalars(sql.select(Syndicate).where(has_limit)).one()
        assert [share.numbers for share in office.shares] == [[1, 49], [2, 49], [3, 49]]
        office.shares[0].price = 10
        session.delete(office.shares[1])
        assert session.scalar(sql.func.sum(Share.price)) == 13


def check_reflection(engine: sql.Engine) -> None:
    metadata = sql.MetaData()
    metadata.reflect(engine, only=["share"])
    share, syndicate = metadata.tables["share"], metadata.tables["syndicate"]
    assert [(column.name, str(column.type), column.nullable) for column in share.columns] == [
        ("id", "INTEGER", False),
        ("syndicate_id", "INTEGER", False),
        ("price", "NUMERIC(8, 2)", False),
        ("numbers", "ARRAY", True),
        ("sold_at", "TIMESTAMP", False),
    ]
    assert share.primary_key.columns.keys() == ["id"]
    assert share.c.id.identity.start == 10
    assert share.c.syndicate_id.references(syndicate.c.id)
    assert [index.columns.keys() for index in share.indexes] == [["syndicate_id"]]
    assert syndicate.c.id.autoincrement is True
    assert syndicate.comment == "Players who share tickets"
    assert syndicate.c.name.comment == "Public name"

    inspector = sql.inspect(engine)
    assert inspector.get_unique_constraints("syndicate")[0]["column_names"] == ["name"]
    assert inspector.get_check_constraints("share")[0]["name"] == "share_is_paid"
    assert "syndicate_id_seq" in inspector.get_sequence_names()


def run_checks() -> None:
    engine = sql.create_engine("postgresql+psycopg://")
    Base.metadata.create_all(engine)
    check_sessions(engine)
    check_reflection(engine)
    Base.metadata.drop_all(engine)
    assert not sql.inspect(engine).has_table("share")


run_checks()
print("passed")
