import pytest
import sqlalchemy as sa
from sqlalchemy import orm

Base = orm.declarative_base()


class Customer(Base):
    __tablename__ = "customers"
    id = sa.Column(sa.Integer, primary_key=True)
    name = sa.Column(sa.String(40), nullable=False, index=True)
    invoices = orm.relationship("Invoice", cascade="all, delete-orphan")


class Invoice(Base):
    __tablename__ = "invoices"
    id = sa.Column(sa.BigInteger, primary_key=True)
    customer_id = sa.Column(sa.ForeignKey("customers.id"), nullable=False)
    amount = sa.Column(sa.Numeric(10, 2))
    issued_at = sa.Column(sa.DateTime(timezone=True), server_default=sa.func.now())


@pytest.fixture
def engine(parameters):
    engine = sa.create_engine("postgresql+psycopg2://", connect_args=parameters, pool_pre_ping=True)
    yield engine
    engine.dispose()


def test_create_query_and_drop(engine):
    Base.metadata.create_all(engine)
    with orm.Session(engine) as session:
        session.add(Customer(name="Ada", invoices=[Invoice(amount=10), Invoice(amount=2.5)]))
        session.add(Customer(name="Bo"))
        session.commit()
        totals = (session.query(Customer.name, sa.func.sum(Invoice.amount)).outerjoin(Invoice)
                  .group_by(Customer.name).order_by(Customer.name))
        assert totals.all() == [("Ada", 12.5), ("Bo", None)]
        session.delete(session.query(Customer).options(orm.joinedload(Customer.invoices))
                       .filter(Customer.name.like("A%")).first())
        session.commit()
        assert session.query(Invoice).count() == 0
        session.add(Invoice(customer_id=-1))
        with pytest.raises(sa.exc.IntegrityError):
            session.commit()
    Base.metadata.drop_all(engine)
    assert not sa.inspect(engine).has_table("invoices")


def test_reflection(engine):
    metadata = sa.MetaData()
    metadata.reflect(engine, views=True)
    parcels, depots = metadata.tables["parcels"], metadata.tables["depots"]
    assert [(column.name, str(column.type)) for column in parcels.columns] == [
        ("id", "BIGINT"), ("depot_id", "INTEGER"), ("weight", "NUMERIC(8, 2)"),
        ("priority", "SMALLINT"), ("scanned_at", "TIMESTAMP")]
    assert parcels.primary_key.columns.keys() == ["id"]
    assert parcels.c.id.identity.start == 1
    assert depots.c.id.autoincrement is True
    assert [(key.column, key.ondelete) for key in parcels.foreign_keys] == [
        (depots.c.id, "CASCADE")]
    assert metadata.tables["heavy_parcels"].columns.keys() == ["id", "weight"]

    inspector = sa.inspect(engine)
    index, = inspector.get_indexes("parcels")
    assert index["column_names"] == ["depot_id", "scanned_at"]
    assert index["column_sorting"] == {"scanned_at": ("desc",)}
    assert inspector.get_unique_constraints("depots")[0]["column_names"] == ["name"]
    assert inspector.get_check_constraints("parcels")[0]["sqltext"].startswith("weight > ")


def test_enum_and_computed_column(engine):
    table = sa.Table(
        "surcharges", sa.MetaData(), sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("stage", sa.Enum("open", "billed", name="charge_stage"), server_default="open"),
        sa.Column("doubled", sa.Integer, sa.Computed("id * 2", persisted=True)))
    table.metadata.create_all(engine)
    with engine.begin() as connection:
        connection.execute(table.insert().values(stage="billed"))
        connection.execute(table.insert().values())
        rows = connection.execute(sa.select(table).order_by(table.c.stage)).all()
    assert rows == [(2, "open", 4), (1, "billed", 2)]
    reflected = sa.Table("surcharges", sa.MetaData(), autoload_with=engine)
    assert reflected.c.stage.type.enums == ["open", "billed"]
    assert reflected.c.doubled.computed.persisted
    table.metadata.drop_all(engine)
    assert sa.inspect(engine).get_enums() == []
