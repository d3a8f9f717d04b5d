# Where the time goes

## The question for a machine of its own

What is the p99 excess of the whole of `target.yaml`, and where do its slowest chats lose their time? On cores that other work shared, the simulation had carried 95 of its terabytes after 100 minutes. It needs 32 cores to itself.
