"""What the writers of archived networks share."""

import tarfile
from pathlib import Path


def clean_member(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    """Drops what describes the machine: owners, console output and the list of processes."""
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    path = Path(member.name)
    return None if path.name == "localnet.json" or (path.suffix == ".log" and "data" not in path.parts) else member
