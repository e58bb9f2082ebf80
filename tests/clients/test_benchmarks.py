import psycopg
import pytest


def test_pgbench_initializes_and_runs_its_default_script(run_client, dsn):
    run_client("pgbench", "--initialize")
    for protocol in ("simple", "extended", "prepared"):
        output = run_client("pgbench", "--no-vacuum", "--client=2", "--transactions=20",
                            "--max-tries=1000", f"--protocol={protocol}")
        assert "actually processed: 40/40" in output
    with psycopg.connect(dsn) as connection:
        sums = connection.execute("""
            SELECT (SELECT sum(abalance) FROM pgbench_accounts),
                   (SELECT sum(bbalance) FROM pgbench_branches),
                   (SELECT sum(delta) FROM pgbench_history)""").fetchone()
    assert len(set(sums)) == 1
    run_client("pgbench", "--initialize", "--init-steps=d")


@pytest.mark.parametrize("script", ["oltp_read_write", "oltp_insert"])
def test_sysbench(run_client, parameters, script):
    command = ["sysbench", script, "--db-driver=pgsql", "--table-size=1000", "--threads=2",
               "--events=50", "--time=0", f"--pgsql-db={parameters['dbname']}"]
    command += [f"--pgsql-{name}={parameters[name]}" for name in ("host", "port", "user")]
    run_client(*command, "prepare")
    output = run_client(*command, "run")
    run_client(*command, "cleanup")
    assert "transactions: 50 " in " ".join(output.split())
