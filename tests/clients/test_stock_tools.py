"""ORMs, migration tools and a job queue, each unmodified and on an empty database."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import install_node_modules, make_url

TOOLS_DIRECTORY = Path(__file__).parent / "tools"


@pytest.fixture(scope="session")
def tool_modules():
    return install_node_modules(TOOLS_DIRECTORY)


@pytest.fixture(autouse=True)
def configure_tools(empty_database, environment, tool_modules):
    environment.update(DATABASE_URL=make_url(empty_database), NODE_PATH=str(tool_modules))


@pytest.mark.parametrize("program, script", [
    ("ruby", "active_record.rb"), ("node", "sequelize_test.js"), ("node", "typeorm_test.js")])
def test_orm(run_client, program, script):
    assert run_client(program, TOOLS_DIRECTORY / script) == "passed\n"


def test_prisma(run_client, environment, tool_modules, tmp_path, monkeypatch):
    shutil.copytree(TOOLS_DIRECTORY / "prisma", tmp_path, dirs_exist_ok=True)
    (tmp_path / "node_modules").symlink_to(tool_modules)
    monkeypatch.chdir(tmp_path)
    # These keep Prisma from checking for updates and from downloading its native engines.
    environment.update(CHECKPOINT_DISABLE="1", PRISMA_SCHEMA_ENGINE_BINARY="/bin/false",
                       PRISMA_QUERY_ENGINE_LIBRARY="/bin/false")

    def run_prisma(arguments):
        return run_client(tool_modules / ".bin/prisma", *arguments.split())

    migration = tmp_path / "migrations/1_create_tables/migration.sql"
    migration.parent.mkdir(parents=True)
    migration.write_text(
        run_prisma("migrate diff --from-empty --to-schema-datamodel schema.prisma --script"))
    assert "successfully applied" in run_prisma("migrate deploy")
    run_prisma("generate --no-hints")
    assert run_client("node", "prisma_test.js") == "passed\n"


def test_liquibase(run_client, parameters, tool_modules):
    def run_liquibase(*arguments):
        return run_client(
            "bash", tool_modules / "liquibase/dist/liquibase/liquibase",
            f"--search-path={TOOLS_DIRECTORY}", *arguments,
            "--url=jdbc:postgresql://{host}:{port}/{dbname}".format(**parameters),
            f"--username={parameters['user']}", f"--password={parameters['password']}")

    run_liquibase("update", "--changelog-file=changelog.yaml")
    snapshot = run_liquibase("snapshot")
    for name in ["books_author", "books_by_author", "book_numbers", "author_names"]:
        assert name in snapshot
    run_liquibase("rollback-count", "--count=2", "--changelog-file=changelog.yaml")
    assert run_client("psql", "-XAt", "-c", "SELECT to_regclass('books')") == "\n"


def test_pg_boss(run_client, writers):
    urls = [make_url(writer["dsn"]) for writer in writers]
    assert run_client("node", TOOLS_DIRECTORY / "pg_boss_test.js", *urls) == "passed\n"


def test_laravel_queue_runs_each_job_once(run_client, environment, writers):
    # It deletes a job in a second, ordinary transaction, which it does not retry.
    environment["PGOPTIONS"] = "-c quorate.on_conflict=replay"
    job_count = 300
    command = ["php", TOOLS_DIRECTORY / "laravel_queue.php"]

    def run_worker(writer):
        return run_client("env", f"DATABASE_URL={make_url(writer['dsn'])}", *command)

    run_client(*command, str(job_count))
    with ThreadPoolExecutor() as executor:
        payloads = "".join(executor.map(run_worker, writers * 2)).split()
    assert sorted(map(int, payloads)) == list(range(1, job_count + 1))
