import sqlalchemy
from checks import check, expect, expect_doubled, report

ENGINES = [sqlalchemy.create_engine(f"postgresql+{driver}://") for driver in ("psycopg", "psycopg2")]


@check
def reflection():
    """reflects a scenario's schema and selects from it, with psycopg and psycopg2"""
    for engine in ENGINES:
        metadata = sqlalchemy.MetaData()
        metadata.reflect(engine, schema="autumn")
        with engine.connect() as db:
            expect_doubled(db.execute(metadata.tables["autumn.revenue"].select()))


@check
def inspection():
    """inspects tables, views, columns, defaults and comments"""
    with ENGINES[0].begin() as db:
        db.exec_driver_sql("CREATE VIEW dear AS SELECT name FROM plans WHERE rate > 0.01")
        db.exec_driver_sql("COMMENT ON TABLE plans IS 'On offer'; COMMENT ON COLUMN plans.rate IS 'For a second'")
        db.exec_driver_sql("ALTER TABLE plans ALTER plan_id SET DEFAULT 7")
    for engine in ENGINES:
        inspector = sqlalchemy.inspect(engine)
        expect(sorted(inspector.get_table_names()), ["calls", "plans", "revenue"])
        expect(inspector.get_schema_names(), ["autumn", "information_schema", "public"])
        expect(inspector.get_view_names(), ["dear"])
        assert "rate > 0.01" in inspector.get_view_definition("dear")
        expect(inspector.has_table("nothing"), False)
        expect(inspector.get_table_comment("plans"), {"text": "On offer"})
        columns = inspector.get_columns("plans")
        expect([str(column["type"]) for column in columns], ["INTEGER", "VARCHAR(20)", "NUMERIC(10, 6)"])
        expect([column["default"] for column in columns], ["7", None, None])
        expect([column["comment"] for column in columns], [None, None, "For a second"])
        for none in ("indexes", "foreign_keys", "unique_constraints", "check_constraints"):
            expect(getattr(inspector, f"get_{none}")("plans"), [])
        expect(inspector.get_sequence_names() + inspector.get_enums() + inspector.get_temp_table_names(), [])


@check
def streaming():
    """streams through a named cursor"""
    for engine in ENGINES:
        with engine.connect().execution_options(yield_per=1) as db:
            expect_doubled(db.execute(sqlalchemy.text("SELECT * FROM autumn.revenue")))


report("SQLAlchemy", "sqlalchemy")
