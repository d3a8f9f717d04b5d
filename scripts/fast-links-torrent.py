#!/usr/bin/python3
"""One libtorrent peer for fast-links.sh, in the current folder.

usage: fast-links-torrent.py create FILE     writes FILE.torrent
       fast-links-torrent.py seed FILE IP    serves FILE at IP until it is killed
       fast-links-torrent.py get FILE IP SEED_IP...    fetches FILE into the folder "torrent"
"""

import signal
import sys
from pathlib import Path

import libtorrent as lt  # type: ignore[import-not-found]

PORT = 22881
PIECE_BYTES = 4 << 20

# These are libtorrent's own settings for speed, over plain TCP and with no search for peers.
SETTINGS = lt.high_performance_seed() | {
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "enable_outgoing_utp": False,
    "max_queued_disk_bytes": 64 << 20,
    "tick_interval": 100,
    "alert_mask": lt.alert_category.status,
}


def create(name: str) -> None:
    files = lt.file_storage()
    lt.add_files(files, name)
    maker = lt.create_torrent(files, PIECE_BYTES, lt.create_torrent.v1_only)
    lt.set_piece_hashes(maker, ".")
    Path(name + ".torrent").write_bytes(lt.bencode(maker.generate()))


def share(name: str, ip: str, *seeds: str) -> None:
    session = lt.session(SETTINGS | {"listen_interfaces": f"{ip}:{PORT}"})
    params = lt.add_torrent_params()
    params.ti = lt.torrent_info(name + ".torrent")
    params.save_path = "torrent" if seeds else "."
    params.peers = [(seed, PORT) for seed in seeds]
    params.flags &= ~(lt.torrent_flags.paused | lt.torrent_flags.auto_managed)
    torrent = session.add_torrent(params)
    while not torrent.status().is_seeding:
        session.wait_for_alert(1000)
        session.pop_alerts()
    if not seeds:
        Path(f"seeding-{ip}").touch()
        signal.pause()


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["create", name]:
            create(name)
        case ["seed" | "get", name, ip, *seeds]:
            share(name, ip, *seeds)
        case _:
            sys.exit(__doc__)
