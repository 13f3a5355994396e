"""Drives Superset's REST API against two database URLs, and fails unless its replies for both are equal."""

import os
import sys
import threading
import time
from pathlib import Path

Path("superset_config.py").write_text(
    f"SECRET_KEY = '{os.urandom(32).hex()}'\n"
    f"SQLALCHEMY_DATABASE_URI = 'sqlite:///{os.getcwd()}/superset.db?check_same_thread=false'\n"
    "WTF_CSRF_ENABLED = TALISMAN_ENABLED = RATELIMIT_ENABLED = False\n"
)
os.environ.update(SUPERSET_CONFIG_PATH="superset_config.py", SUPERSET_HOME=os.getcwd())

from superset import db, security_manager
from superset.app import create_app

app = create_app()
with app.app_context():
    db.Model.metadata.create_all(db.engine)
    security_manager.user_model.metadata.create_all(db.engine)
    app.appbuilder.add_permissions(update_perms=True)
    role = security_manager.add_role("Admin")
    for name in ("all_database_access", "all_datasource_access"):
        security_manager.add_permission_role(role, security_manager.add_permission_view_menu(name, name))
    security_manager.add_user("admin", "Test", "User", "admin@example.org", role, "password")
LOGIN = {"username": "admin", "password": "password", "provider": "db"}
TOKEN = app.test_client().post("/api/v1/security/login", json=LOGIN).json["access_token"]


def call_api(path, body=None):
    reply = app.test_client().open(
        "/api/v1/" + path, method="POST" if body else "GET", json=body, headers={"Authorization": "Bearer " + TOKEN}
    )
    assert reply.status_code < 300, f"{path}: {reply.text}"
    return reply.json


def stop_long_query(database_id):
    """Presses SQL Lab's Stop button, which must end the query in the database."""
    client_id = f"stop{database_id}"
    body = {"database_id": database_id, "sql": "SELECT pg_sleep(600)", "client_id": client_id}
    arguments = {"json": body, "headers": {"Authorization": "Bearer " + TOKEN}}
    thread = threading.Thread(target=app.test_client().post, args=["/api/v1/sqllab/execute/"], kwargs=arguments, daemon=True)
    thread.start()
    sql = "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query ~* '^SELECT\\s+pg_sleep'"
    while not call_api("sqllab/execute/", {"database_id": database_id, "sql": sql})["data"]:
        assert thread.is_alive(), "the query ended before it was stopped"
        time.sleep(0.1)
    call_api("query/stop", {"client_id": client_id})
    thread.join(60)
    assert not thread.is_alive(), "the query is still running"


def collect_replies(url):
    database = {"database_name": url, "sqlalchemy_uri": url}
    database_id = call_api("database/", database)["id"]
    replies = [call_api(f"database/{database_id}/tables/?q=(schema_name:public)")]
    replies.append(call_api(f"database/{database_id}/table_metadata/?name=Order%20Lines&schema=public"))
    statement = {"database_id": database_id, "schema": "public", "sql": "SELECT * FROM revenue ORDER BY 1"}
    replies.append(call_api("sqllab/execute/", statement)["data"])
    dataset_id = call_api("dataset/", {"database": database_id, "schema": "public", "table_name": "events"})["id"]
    revenue = {"expressionType": "SQL", "label": "revenue", "sqlExpression": "sum(amount)"}
    for grain in ("PT1S", "PT1M", "PT1H", "P1D", "P1W", "P1M", "P3M", "P1Y"):
        time_axis = {"columnType": "BASE_AXIS", "expressionType": "SQL", "label": "time", "sqlExpression": "event_time"}
        query = {
            "columns": [time_axis | {"timeGrain": grain}, "channel"],
            "metrics": ["count", revenue],
            "filters": [{"col": "event_time", "op": "TEMPORAL_RANGE", "val": "2024-03-30 : 2024-04-12"}],
            "orderby": [[revenue, True]],
        }
        chart = call_api("chart/data", {"datasource": {"id": dataset_id, "type": "table"}, "queries": [query]})
        assert chart["result"][0]["data"], chart
        replies.append(chart["result"][0]["data"])
    stop_long_query(database_id)
    return replies


for expected, actual in zip(collect_replies(sys.argv[1]), collect_replies(sys.argv[2])):
    assert actual == expected, f"expected {expected}\nbut got {actual}"
print("All replies are equal.")
