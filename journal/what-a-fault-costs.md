# What a fault costs beyond itself

**Decision, which stands.** A source that holds a chat up and does not answer is pinged every second, a full QUIC window answers with one packet, and a seed's redial time counts from the start of the last dial.
