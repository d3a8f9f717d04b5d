# The Linux release as a container image. After packaging/archive.sh linux/amd64 dist:
#
#   docker build -f packaging/Dockerfile -t kestrel dist
#   docker run --rm kestrel demo
#   docker run -v kestrel:/data --network host kestrel donate --join INVITE --disk 50GB
#
# If /data keeps no permissions, as a folder shared from Windows does, the keys go in /home/kestrel. Give that a volume too.
ARG BASE=debian:bookworm-slim
FROM ${BASE}
ARG TARGETARCH

# NVIDIA's container toolkit brings the Vulkan driver, which needs these libraries.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates libvulkan1 libegl1 libxext6 \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --create-home kestrel && install -d -o kestrel /data
COPY kestrel-linux-${TARGETARCH} /opt/kestrel

ENV PATH=/opt/kestrel:$PATH KESTREL_DATA=/data NVIDIA_DRIVER_CAPABILITIES=compute,graphics,utility
USER kestrel
VOLUME /data
ENTRYPOINT ["kestrel"]
