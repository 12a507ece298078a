#!/usr/bin/env python3
"""IM1: the generated Compose command must resolve a bind mount as the import did, or the import must say otherwise.

A real agent runs the generated command. Its `docker` is a script that passes the same options and environment to
`docker-compose config`, so no engine is contacted. docker-compose must be in $PATH.
pwd: the source is ${PWD}/data, which the import reports as empty. base_env: it is ${DATA_ROOT}/data with --env DATA_ROOT, and the
base file sets an unrelated variable. control: the same without that variable.
"""
from cases import *

DOCKER_SCRIPT = """#!{python}
import os, subprocess, sys
if "up" in sys.argv:
    with open("config.tmp", "w") as output:
        subprocess.run(["{compose}", *sys.argv[2:sys.argv.index("up")], "config", "--format", "json"], stdout=output, check=True,
                       env=os.environ | {{"DOCKER_HOST": "unix://{directory}/absent.sock"}})
    os.rename("config.tmp", "{directory}/config.json")
"""


def check_mount(cluster, variable, service_defaults):
    os.chdir(cluster.directory)
    Path("compose.yaml").write_text(json.dumps({"services": {"db": {"image": "db", "volumes": ["${%s}/data:/var/lib/db" % variable]}}}))
    docker_path = cluster.directory / "docker"
    docker_path.write_text(DOCKER_SCRIPT.format(python=sys.executable, compose=shutil.which("docker-compose"), directory=cluster.directory))
    docker_path.chmod(0o755)
    cluster.write_manifest([], ("m1", "m2", "m3"), service_defaults={"machines": ["m1"]} | service_defaults)
    flags = [] if variable == "PWD" else ["--env", f"{variable}={cluster.directory}"]
    result = cluster.run_lumen("import", "compose", "compose.yaml", "--base", cluster.manifest_path, "--json", *flags)
    notes = [line for line in result.stderr.splitlines() if variable in line]
    if notes and 'is read as ""' not in notes[0]:
        return f"the import says: {notes}"
    cluster.manifest = json.loads(result.stdout.replace('"docker"', json.dumps(str(docker_path))))
    cluster.save_manifest()
    cluster.initialize()
    cluster.restore_power()
    if not poll_until(Path("config.json").exists, 60):
        raise RuntimeError("the command of db has not run")
    source = json.loads(Path("config.json").read_text())["services"]["db"]["volumes"][0]["source"]
    require(source == ("/data" if notes else f"{cluster.directory}/data"), f"db mounts {source}, and its data is in {cluster.directory}/data; notes: {notes}")
    return f"db mounts {source}; notes: {notes}"


run_cases({
    "pwd": lambda cluster: check_mount(cluster, "PWD", {}),
    "base_env": lambda cluster: check_mount(cluster, "DATA_ROOT", {"env": {"TZ": "UTC"}}),
    "control": lambda cluster: check_mount(cluster, "DATA_ROOT", {}),
})
