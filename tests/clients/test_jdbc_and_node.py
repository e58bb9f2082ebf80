from pathlib import Path

TEST_DIRECTORY = Path(__file__).parent


def test_jdbc(run_client):
    assert run_client("java", TEST_DIRECTORY / "JdbcTest.java") == "passed\n"


def test_node_postgres(run_client, environment, node_modules):
    environment["NODE_PATH"] = str(node_modules)
    assert run_client("node", TEST_DIRECTORY / "node_postgres_test.js") == "passed\n"
