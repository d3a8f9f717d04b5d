# A donor. Put this file in a folder, and run there:
#
#   INVITE=... DISK=50GB docker compose up -d
name: kestrel
services:
  donor:
    image: ghcr.io/kestrel-commons/kestrel:latest
    command: [donate, --disk, "${DISK:?say how much disk to give, as in DISK=50GB}"]
    environment:
      KESTREL_JOIN: ${INVITE:?give the invite of your swarm as INVITE}
    # Behind Docker's own NAT, the donor could neither ask the router for a port nor meet the machines on its LAN.
    network_mode: host
    volumes:
      - data:/data
    restart: unless-stopped
    # A donor takes up to 8 s to hand over the slices that would be at risk without it.
    stop_grace_period: 20s
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
volumes:
  data:
