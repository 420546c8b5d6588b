"""The Debian package, extracted outside the checkout."""

import re
import shlex
import signal
import subprocess
from pathlib import Path

import pytest

from localnet import FURROW_BINARY, REPOSITORY_DIRECTORY, run_command

# systemd-analyze scores a unit from 0, for full confinement, to 100.
MAX_EXPOSURE_SCORE = 25


@pytest.fixture(scope="module")
def root_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("package")
    package_file = run_command(
        REPOSITORY_DIRECTORY / "packaging/build-package", FURROW_BINARY, ".", directory=directory
    ).stdout
    run_command("dpkg-deb", "--extract", package_file.strip(), "root", directory=directory)
    return directory / "root"


def test_packaged_binary_commits_a_verified_trade(root_directory: Path, tmp_path: Path) -> None:
    assert "verified" in run_command(root_directory / "usr/bin/furrow", "demo", directory=tmp_path).stdout


def test_package_has_the_configuration_rules_and_guide(root_directory: Path) -> None:
    documentation_directory = root_directory / "usr/share/doc/furrow"
    assert 'data_directory = "/var/lib/furrow"' in (documentation_directory / "node.toml.example").read_text()
    assert (documentation_directory / "operations.md").is_file()
    assert "third-party" in (documentation_directory / "copyright").read_text()
    assert "ISC" in (documentation_directory / "third-party/libsodium").read_text()
    assert (root_directory / "usr/share/furrow/alerts.yml").is_file()
    assert list(root_directory.rglob("*.key")) == []


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_of_the_manual_resolves_within_the_package(root_directory: Path) -> None:
    dead_links = []
    for page in (root_directory / "usr/share/doc/furrow").rglob("*.md"):
        for path, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", page.read_text()):
            target = page.parent / (path or page.name)
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                dead_links.append(f"{page.name}: {path}#{anchor}")
    assert not dead_links, "\n".join(dead_links)


def test_operator_guide_needs_no_program_outside_the_package(root_directory: Path) -> None:
    directory = root_directory / "usr/share/doc/furrow"
    assert "clients/python" not in (directory / "operations.md").read_text()
    run_command(root_directory / "usr/bin/furrow", "order", "publish-prices", "--help")


def test_unit_is_valid_and_confined(root_directory: Path, tmp_path: Path) -> None:
    unit = (root_directory / "lib/systemd/system/furrow.service").read_text()
    unit_file = tmp_path / "furrow.service"
    unit_file.write_text(unit.replace("ExecStart=/usr/bin/furrow ", f"ExecStart={root_directory}/usr/bin/furrow "))
    result = run_command("systemd-analyze", "verify", unit_file, directory=tmp_path)
    assert "furrow.service" not in result.stdout + result.stderr
    threshold = f"--threshold={MAX_EXPOSURE_SCORE}"
    run_command("systemd-analyze", "security", "--offline=true", threshold, unit_file, directory=tmp_path)


def read_unit_command(root_directory: Path, name: str) -> list[str]:
    unit = (root_directory / "lib/systemd/system/furrow.service").read_text()
    return shlex.split(re.findall(rf"^{name}=(.*)", unit, re.MULTILINE)[0].replace("$$", "$"))


def test_reload_needs_only_the_shell(root_directory: Path) -> None:
    command = read_unit_command(root_directory, "ExecReload")
    assert command[0] == "/bin/sh"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        subprocess.run(command, env={"MAINPID": str(process.pid), "PATH": "/nonexistent"}, check=True)
    assert process.returncode == -signal.SIGHUP


@pytest.mark.parametrize(
    ("state", "is_awaited"), [("initializing", True), ("starting", True), ("running", False), ("degraded", False)]
)
def test_start_waits_a_bounded_time_for_the_clock_and_only_at_boot(root_directory, state, is_awaited):
    launcher, option, script = read_unit_command(root_directory, "ExecStartPre")
    timeout, _, program = script.split()[-3:]
    assert (launcher, timeout, Path(program).name) == ("-+/bin/sh", "timeout", "systemd-time-wait-sync")
    assert Path(program).exists()
    # Like systemctl, the substitute fails in every state but "running".
    substitute = f"(echo {state}; test {state} = running)"
    script = script.replace("systemctl is-system-running", substitute).replace(program, "echo awaited")
    assert bool(subprocess.run(["/bin/sh", option, script], capture_output=True, check=False).stdout) == is_awaited
