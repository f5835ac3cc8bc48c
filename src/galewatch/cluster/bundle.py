"""One machine's share of a cluster's folder: all that it needs, and nothing that opens more than itself."""

import io
import lzma
import shutil
import tempfile
import zipfile
from pathlib import Path

import msgspec

from galewatch.cluster.config import LocalMachine, load_cluster
from galewatch.cluster.folder import copy_tree, sync, write_client, write_file, write_settings
from galewatch.errors import InvalidInput


def write_bundle(local_machine: LocalMachine, target: Path) -> None:
    """It may be copied over the machine's present folder, whose witness and data it leaves alone."""
    cluster, folder = local_machine.cluster, local_machine.folder
    if target.resolve() == folder.resolve():
        raise InvalidInput(f"{target} is the cluster's own folder: choose another for the bundle")
    needed = [local_machine.authority, local_machine.identity] * cluster.tls
    if missing := [path for path in needed if not path.exists()]:
        raise InvalidInput(f"{missing[0]} does not exist: make the bundle from the folder that `init` wrote")
    _check_holds_no_more(local_machine, target)
    optional = [folder / "policy.yaml", folder / "inventory.json", folder / "secrets"]
    if local_machine.pending_recovery.exists():
        optional += [local_machine.recovered / "data"] * local_machine.machine.holds_log + [
            local_machine.pending_recovery
        ]
    target.mkdir(mode=0o700, parents=True, exist_ok=True)
    shutil.rmtree(cluster.recovered_in(target).parent, ignore_errors=True)
    for path in filter(Path.exists, needed + optional):
        copy = target / path.relative_to(folder)
        copy.parent.mkdir(parents=True, exist_ok=True)
        copy_tree(path, copy)
        for parent in path.relative_to(folder).parents:
            sync(target / parent)
    write_settings(
        target,
        msgspec.structs.replace(cluster, token="", token_digest=cluster.first_token_digest),
    )


def pack_bundle(local_machine: LocalMachine) -> bytes:
    """A bundle as one file. Its `client.json` has no token, and lets a person who has one work in the pod."""
    packed = io.BytesIO()
    with tempfile.TemporaryDirectory() as scratch, zipfile.ZipFile(packed, "w", zipfile.ZIP_LZMA) as archive:
        write_bundle(local_machine, bundle := Path(scratch))
        write_client(bundle, local_machine.cluster, token="")
        # A packed bundle is unpacked at every start, and a recovered log must be taken only once.
        shutil.rmtree(local_machine.cluster.recovered_in(bundle).parent, ignore_errors=True)
        for path in sorted(bundle.rglob("*")):
            archive.write(path, path.relative_to(bundle))
    return packed.getvalue()


def unpack_bundle(packed: Path, folder: Path) -> None:
    """Copies it over the machine's folder, whose witness and data it leaves alone."""
    with tempfile.TemporaryDirectory() as scratch:
        try:
            with zipfile.ZipFile(packed) as archive:
                archive.getinfo("cluster.json")
                archive.extractall(scratch)
        except (OSError, KeyError, zipfile.BadZipFile, lzma.LZMAError) as error:
            raise InvalidInput(
                f"{packed} is not a bundle from `galewatch machine secrets`: {error}"
            ) from None
        if (folder / "cluster.json").exists() and load_cluster(folder).id != load_cluster(Path(scratch)).id:
            raise InvalidInput(
                f"{folder} holds another cluster's files: use that cluster's bundle, or an empty volume"
            )
        for path in sorted(filter(Path.is_file, Path(scratch).rglob("*"))):
            copy = folder / path.relative_to(scratch)
            copy.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            if not copy.exists() or copy.read_bytes() != path.read_bytes():  # The disk may be full.
                write_file(copy, path.read_bytes())


def _check_holds_no_more(local_machine: LocalMachine, target: Path) -> None:
    """What a used folder holds would be shipped with the bundle. It may be the only copy, so it is left."""
    keys = [path for path in sorted(target.glob("machines/*")) if path.name != local_machine.identity.name]
    if found := [*keys, *filter(Path.exists, (target / "ca.key", target / "client.json"))]:
        raise InvalidInput(
            f"{found[0]} must not go to {local_machine.machine.name}: delete it, or choose a new folder"
        )
    if (target / "cluster.json").exists() and load_cluster(target).id != local_machine.cluster.id:
        raise InvalidInput(f"{target} holds another cluster's files: choose a new folder")
