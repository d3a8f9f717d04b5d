"""One BitTorrent peer, driven by JSON lines on its input. It exits when they end.

usage: peer.py HOST:PORT DATA_DIR

    {"do": "create", "model", "torrent", "trackers"}  ->  {"event": "created", "model"}
    {"do": "add", "model", "torrent", "seed", "keep"}     keep: slices to fetch at leisure
    {"do": "want", "model", "slices"}                 ->  {"event": "whole", "model", "slice"} for each
    {"do": "prefetch", "model", "slices"}                 replaces the list of those to fetch at leisure

A model is the folder DATA_DIR/MODEL, with one file a slice, named by its number.
The settings follow libtorrent's tuning and streaming documents.
"""

import json
import os
import select
import sys

import libtorrent as lt

PIECE_BYTES = 256 << 10  # as a chunk is

SETTINGS = {
    # There is only this swarm, and it has trackers.
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "announce_to_all_trackers": True,
    "announce_to_all_tiers": True,
    "min_announce_interval": 1,
    # A chatter is "finished" between any two misses, and must keep its peers.
    "close_redundant_connections": False,
    "min_reconnect_time": 1,
    "connection_speed": 200,
    "torrent_connect_boost": 200,
    "peer_connect_timeout": 4,
    "connections_limit": 100,
    # Serve everyone, at once: tit-for-tat would only make newcomers wait.
    "unchoke_slots_limit": -1,
    # uTP is made to yield, and took a third longer or more than TCP.
    "enable_outgoing_utp": False,
    # Let no buffer be the limit.
    "max_out_request_queue": 1500,
    "max_allowed_in_request_queue": 2000,
    "send_buffer_watermark": 3 << 20,
    "send_buffer_low_watermark": 1 << 20,
    "send_buffer_watermark_factor": 150,
    "max_queued_disk_bytes": 64 << 20,
    "tick_interval": 100,
    "mixed_mode_algorithm": int(lt.bandwidth_mixed_algo_t.prefer_tcp),
    "suggest_mode": int(lt.suggest_mode_t.suggest_read_cache),
    "alert_queue_size": 100_000,
    "alert_mask": lt.alert_category.file_progress | lt.alert_category.error,
}

SKIP, LEISURE, URGENT = 0, 1, 7  # piece priorities
SLICES_PER_PRIORITY = 3


def say(**event):
    print(json.dumps(event), flush=True)


class Model:
    """A torrent, and the pieces of each of its slices."""

    def __init__(self, session, data_dir, torrent, seed, keep):
        info = lt.torrent_info(torrent)
        files = info.files()
        self.wanted, self.likely = set(), set()
        self.name, self.slice_of, self.pieces = info.name(), {}, {}
        for i in range(files.num_files()):
            if not files.file_flags(i) & files.flag_pad_file:
                start, number = files.file_offset(i), int(files.file_name(i))
                self.slice_of[i] = number
                self.pieces[number] = range(start // PIECE_BYTES, (start + files.file_size(i) - 1) // PIECE_BYTES + 1)

        params = lt.add_torrent_params()
        params.ti, params.save_path = info, data_dir
        params.flags &= ~(lt.torrent_flags.paused | lt.torrent_flags.auto_managed)
        if seed:
            params.flags |= lt.torrent_flags.seed_mode
        else:
            kept = {piece for number in keep for piece in self.pieces[number]}
            params.piece_priorities = [LEISURE if piece in kept else SKIP for piece in range(info.num_pieces())]
        self.handle = session.add_torrent(params)

    def want(self, slices):
        self.wanted.update(slices)
        missing = []
        for number in slices:
            lacking = [piece for piece in self.pieces[number] if not self.handle.have_piece(piece)]
            missing += lacking
            if not lacking:
                say(event="whole", model=self.name, slice=number)
        self.handle.prioritize_pieces([(piece, URGENT) for piece in missing])
        for piece in missing:
            self.handle.set_piece_deadline(piece, 0)

    def prefetch(self, slices):
        """The earlier a slice is in the model, the sooner the engine will want it."""
        priorities = {number: SKIP for number in self.likely - self.wanted}
        for rank, number in enumerate(sorted(set(slices) - self.wanted)):
            priorities[number] = max(LEISURE, URGENT - 1 - rank // SLICES_PER_PRIORITY)
        self.likely = set(slices)
        self.handle.prioritize_pieces([(piece, p) for number, p in priorities.items() for piece in self.pieces[number]])


def create(data_dir, model, torrent, trackers):
    files = lt.file_storage()
    lt.add_files(files, os.path.join(data_dir, model))
    maker = lt.create_torrent(files, PIECE_BYTES)  # pads each file to whole pieces
    for url in trackers:
        maker.add_tracker(url)
    lt.set_piece_hashes(maker, data_dir)
    with open(torrent, "wb") as out:
        out.write(lt.bencode(maker.generate()))
    say(event="created", model=model)


def main(listen, data_dir):
    session = lt.session(SETTINGS | {"listen_interfaces": listen})
    models, unread = {}, b""
    alerts, alerted = os.pipe2(os.O_NONBLOCK)
    session.set_alert_fd(alerted)
    while True:
        for alert in session.pop_alerts():
            if isinstance(alert, lt.file_completed_alert):
                model = next(m for m in models.values() if m.handle == alert.handle)
                if alert.index in model.slice_of:
                    say(event="whole", model=model.name, slice=model.slice_of[alert.index])
            else:
                print(alert.message(), file=sys.stderr)

        ready, _, _ = select.select([sys.stdin, alerts], [], [])
        if alerts in ready:
            os.read(alerts, 4096)
        if sys.stdin not in ready:
            continue
        more = os.read(sys.stdin.fileno(), 1 << 16)
        if not more:
            return
        *lines, unread = (unread + more).split(b"\n")
        for order in map(json.loads, lines):
            match order["do"]:
                case "create":
                    create(data_dir, order["model"], order["torrent"], order["trackers"])
                case "add":
                    models[order["model"]] = Model(session, data_dir, order["torrent"], order["seed"], order["keep"] or [])
                case "want":
                    models[order["model"]].want(order["slices"])
                case "prefetch":
                    models[order["model"]].prefetch(order["slices"] or [])


if __name__ == "__main__":
    main(*sys.argv[1:])
