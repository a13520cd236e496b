"""Diameter over TLS for a lab, with certificates from the lab's own authority."""

import re
import ssl
import subprocess
from pathlib import Path

PORT_OFFSET = 1000


def add_listeners(folder: str) -> None:
    """Gives each agent of a lab that is down a second port."""

    def with_tls(found: re.Match[str]) -> str:
        return f"{found[0]}\n{found[1]}diameterTls: 127.0.0.1:{int(found[2]) + PORT_OFFSET}"

    deployment = Path(folder, "deployment")
    for cluster in deployment.rglob("cluster.yaml"):
        cluster.write_text(re.sub(r"( +)diameter: 127\.0\.0\.1:(\d+)", with_tls, cluster.read_text()))
    for agent in deployment.rglob("*-agent*.yaml"):
        own = f"{{ca: ca.pem, certificate: {agent.stem}.pem, key: {agent.stem}-key.pem}}"
        agent.write_text(f"{agent.read_text()}diameterTls: {own}\n")


def context_for(folder: str, host: str) -> ssl.SSLContext:
    authority, key, certificate = Path(folder, "deployment", "authority"), f"{folder}/mme.key", f"{folder}/mme.pem"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-subj", "/CN=mme"]
        + ["-addext", f"subjectAltName=DNS:{host}", "-addext", "basicConstraints=CA:FALSE", "-keyout", key]
        + ["-CA", f"{authority}/ca.pem", "-CAkey", f"{authority}/ca-key.pem", "-out", certificate],
        check=True,
        capture_output=True,
    )
    context = ssl.create_default_context(cafile=authority / "ca.pem")
    context.check_hostname = False  # The tunnel gives each path an address of its own.
    context.load_cert_chain(certificate, key)
    return context
