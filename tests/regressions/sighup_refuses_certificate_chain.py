"""SIGHUP refuses a valid renewed certificate whose file also holds its intermediate CA.

The same kind of file works at a start. --control also lists the intermediate CA in ca.crt.
"""
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1, "--segments", 2, "--tls") as cluster:
        tls_directory = cluster.data_directory / "tls"

        def issue_certificate(name, issuer, day_count, extension):
            (tls_directory / "extensions").write_text(extension)
            subprocess.run(
                f"openssl req -new -key {name}.key -subj /CN={name} | openssl x509 -req"
                f" -CA {issuer}.crt -CAkey {issuer}.key -days {day_count} -extfile extensions"
                f" -out {name}.crt", shell=True, check=True, cwd=tls_directory, capture_output=True)

        def append_intermediate(file_name):
            with open(tls_directory / file_name, "a") as file:
                file.write((tls_directory / "intermediate.crt").read_text())

        def renew_certificate(day_count):
            issue_certificate("writer-1", "intermediate", day_count, "subjectAltName=IP:127.0.0.1")
            append_intermediate("writer-1.crt")

        def get_remaining_days():
            metrics = cluster.get_nodes()["writer-1"]["metrics"]
            return round((metrics["certificate_expiry_timestamp_seconds"] - time.time()) / 86400)

        subprocess.run("openssl ecparam -genkey -name prime256v1 -out intermediate.key",
                       shell=True, check=True, cwd=tls_directory)
        issue_certificate("intermediate", "ca", 365, "basicConstraints=critical,CA:TRUE")
        if options.control:
            append_intermediate("ca.crt")
        renew_certificate(1)
        cluster.run_cli("cluster", "stop")
        cluster.start_nodes()
        # Both the peers and a client with sslmode=verify-full accept the chain.
        cluster.open_connection().execute("CREATE TABLE scans (id int)")
        if get_remaining_days() != 1:
            raise RuntimeError("writer-1 has not loaded the first certificate")

        renew_certificate(90)
        cluster.signal_nodes(signal.SIGHUP, "writer-1")
        deadline = time.monotonic() + 30
        while get_remaining_days() != 90 and time.monotonic() < deadline:
            time.sleep(0.1)
        if (day_count := get_remaining_days()) != 90:
            log_lines = (cluster.data_directory / "logs" / "writer-1.log").read_text().splitlines()
            raise BugFound(f"expected 90 remaining days after SIGHUP, got {day_count}:"
                           f" {[line for line in log_lines if 'SIGHUP' in line]}")


run_reproduction(reproduce_bug)
