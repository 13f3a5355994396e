"""Prints, as JSON, what PyIceberg finds in a REST catalog. Arguments: catalog URI, table name, S3 access key, S3 secret key."""
import json
import sys

from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import ForbiddenError

uri, table_name, access_key, secret_key = sys.argv[1:]
catalog = load_catalog(
    "sonmar",
    **{"type": "rest", "uri": uri, "s3.region": "us-east-1", "s3.access-key-id": access_key, "s3.secret-access-key": secret_key},
)
table = catalog.load_table(("public", table_name))
snapshot = table.current_snapshot()
try:
    catalog.drop_table(("public", table_name))
    is_drop_refused = False
except (ForbiddenError, NotImplementedError):
    is_drop_refused = True
print(
    json.dumps(
        {
            "namespaces": catalog.list_namespaces(),
            "tables": [name for _, name in catalog.list_tables("public")],
            "missing_table_exists": catalog.table_exists("public.missing"),
            "is_drop_refused": is_drop_refused,
            "snapshot_id": snapshot and snapshot.snapshot_id,
            "position_delete_count": snapshot and int(snapshot.summary["total-position-deletes"]),
            "rows": [list(row.values()) for row in table.scan().to_arrow().sort_by("id").to_pylist()],
        },
        default=str,
    )
)
