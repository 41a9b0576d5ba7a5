"""Tables in each format, written by its own library, and what all tests share.

moto's S3 server runs in this process, at the endpoint that the nodes were given.
"""

import logging
import os
import uuid
from unittest import TestCase
from urllib.parse import urlparse

import boto3
import deltalake
import psycopg
import pyarrow.compute as pc
import pyarrow.parquet as pq
from moto.server import ThreadedMotoServer
from pyarrow import fs
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.expressions import EqualTo

ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
FOLDER = os.environ["LAKE_FOLDER"]
NODES = os.environ["NODES"].split(",")
S3 = "s3://lake"

logging.getLogger("werkzeug").setLevel(logging.ERROR)
ThreadedMotoServer("127.0.0.1", urlparse(ENDPOINT).port, verbose=False).start()
boto3.client("s3", region_name="us-east-1").create_bucket(Bucket="lake")


class Table:
    """Rows at a new place under `root`. A subclass writes them, partitioned by one column or by none."""

    def __init__(self, root, rows, partition_by=None):
        self.location = f"{root}/{uuid.uuid4().hex}"
        self.files = fs.S3FileSystem(endpoint_override=ENDPOINT) if root == S3 else fs.LocalFileSystem()
        self.path = self.location.removeprefix("s3://")
        self.partition_by = partition_by
        self.create(rows.schema)
        self.append(rows)

    @property
    def attached_at(self):
        return self.location

    def create(self, schema):
        pass

    def data_files(self):
        found = self.files.get_file_info(fs.FileSelector(self.path, recursive=True))
        return sorted(file.path for file in found if file.path.endswith(".parquet") and "_delta_log" not in file.path)


class Parquet(Table):
    def append(self, rows):
        partitions = self.partition_by and [self.partition_by]
        pq.write_to_dataset(rows, self.path, partitions, filesystem=self.files, row_group_size=1000)

    def delete(self, column, value):
        for file in self.data_files():
            rows = pq.ParquetFile(file, filesystem=self.files).read()
            kept = rows.filter(pc.not_equal(rows[column], value).fill_null(True))
            if len(kept) < len(rows):
                self.files.delete_file(file)
                pq.write_table(kept, file.replace(".parquet", "-kept.parquet"), filesystem=self.files)


class Iceberg(Table):
    @property
    def attached_at(self):
        return f"{self.location}/metadata/*.metadata.json"

    def create(self, schema):
        self.catalog = SqlCatalog(
            "test", uri="sqlite:///:memory:", **{"s3.endpoint": ENDPOINT, "s3.region": "us-east-1"}
        )
        self.catalog.create_namespace("test")
        self.table = self.catalog.create_table("test.table", schema, self.location)
        if self.partition_by:
            self.table.update_spec().add_identity(self.partition_by).commit()

    def append(self, rows):
        self.table.append(rows)

    def delete(self, column, value):
        self.table.delete(EqualTo(column, value))


class Delta(Table):
    def append(self, rows, **options):
        deltalake.write_deltalake(self.location, rows, mode="append", partition_by=self.partition_by, **options)

    def delete(self, column, value):
        deltalake.DeltaTable(self.location).delete(f"{column} = {value!r}")


def connect(node, **login):
    host, port = node.rsplit(":", 1)
    return psycopg.connect(host=host, port=port, autocommit=True, prepare_threshold=None, **login)


class LakeTest(TestCase):
    """Each test has a schema of its own. It writes through the first node, and reads through the last."""

    def setUp(self):
        self.writer, self.reader = (self.enterContext(connect(node)) for node in (NODES[0], NODES[-1]))
        self.schema = f"s{uuid.uuid4().hex}"
        self.writer.execute(f"CREATE SCHEMA {self.schema}")
        self.addCleanup(self.writer.execute, f"DROP SCHEMA {self.schema} CASCADE")
        for connection in (self.writer, self.reader):
            connection.execute(f"SET search_path = {self.schema}")
        self.notices = []
        self.writer.add_notice_handler(lambda notice: self.notices.append(notice.message_primary))

    def run_sql(self, sql):
        return self.writer.execute(sql)

    def rows(self, sql):
        return self.reader.execute(sql).fetchall()

    def attach(self, name, table, distributed=""):
        stored_as = type(table).__name__
        self.run_sql(f"CREATE EXTERNAL TABLE {name} STORED AS {stored_as} LOCATION '{table.attached_at}' {distributed}")

    def is_stale(self, capture):
        return self.rows(f"SELECT stale FROM whatif.captures WHERE name = '{self.schema}.{capture}'")[0][0]

    def assert_fails(self, sql, sqlstate, mentioning=""):
        with self.assertRaises(psycopg.Error) as caught:
            self.reader.execute(sql)
        self.assertEqual(caught.exception.sqlstate, sqlstate, caught.exception)
        self.assertIn(mentioning, str(caught.exception))
        return str(caught.exception)
