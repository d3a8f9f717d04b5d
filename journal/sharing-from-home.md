# Sharing from home

**Decision.** `kestrel share` runs a tracker and a seed behind a home router. Its link holds the whole invite, and opens a page on the tracker's own port.
The home's nodes get to the tracker by a local address, and take its public address for their own. No outside service is asked whether the swarm can be reached. **It stands.**

## The problem

To share a model with friends took nine steps and a rented server. At home it failed even with both ports forwarded, and `host` said nothing.
In network namespaces, behind a router with no hairpin NAT, the seed dialled its tracker at the public address and never got there, so no catalogue reached anyone.

That hid a second fault. Once the seed does get to the tracker from inside, the tracker sees it at a private address, finds that it can be dialled there, and tells friends so.

## What each change gains by itself

`go test ./test/nat -run Sharing` puts the sharer behind nftables NAT. Each row takes one change out of its first seven cases, and was run once, before trackers had datagram sessions. Times are those of a whole case, on a busy machine.

| without | what happens |
|---|---|
| nothing | All seven pass. A new address, with three starts of `share` and a chat, takes 4.6 s. |
| the operator's nodes trying their own machine for a tracker | `host` fails as it did. `share` passes, since it has the next row. |
| the tracker's LAN address in the invite | `share` prints no link in the three cases whose router grants other ports than were asked for. |
| nodes taking the tracker's public address for their own | Friends get to the seed only through the relay. The 4.6 s become 13.8 s, and two cases fail because the seed is never reached. |
| the witness ignoring the home's public address | Behind a router with hairpin NAT, the sharer is told that somebody on the Internet has come, when it was its own seed. |

The fourth change has a cost. With only the first port forwarded, the seed is wrongly taken to be dialable, and that case takes 26 s instead of 18. The sharer is then told to open the second port.

An eighth case has thirty friends, half of them behind symmetric NAT. `share` is killed while all wait for weights, and started again. All thirty replies were exact in each of six runs,
which took 10 to 25 s, and 21 and 45 s on two cores that the other cases shared.

## Options

**The link.**

| option | verdict |
|---|---|
| A short address, from which `run` fetches the invite | The swarm's key would come over plain HTTP, so anyone on the way could put another swarm in its place. |
| A short address and a fingerprint of the key | Safe, but joining then needs the page, which the sharer's own home cannot open without hairpin NAT. |
| The whole invite in the path | Chosen. It is about 240 characters long, which is ugly. After `#` it would be kept from the server, which then could not hide the page from strangers. |

**The page's port.** A third port is one more thing to forward, and would prove nothing when a friend opens it. So the tracker looks at the first byte of each TCP connection, and gives the page those that are not TLS.
They count against the same limits as peers. `host` does not do this, since a large tracker should not gain a web server unasked.

**Whether it can be reached.** Only a machine outside can know. A service of ours would be a central part, and a public STUN server shows an address but not an open port.
Dialling one's own address tests only the hairpin. So `share` says what is certain from inside: a private address, a second NAT, a name that does not resolve. Otherwise it says that it cannot tell, and reports the first caller at each port.
The price is that with UPnP and NAT-PMP both off, the sharer must look up the public address and give it.

**The download.** The project has no site, so a page that needed `--releases` would make it two steps for the sharer. Without that flag, `share` packs its own program and engine, which comes to 36 MB.
That serves only friends with the same system.

## Beyond the tests

A Linux release shared `models/fledgling.gguf` behind miniupnpd 2.3.1, once by UPnP and once by NAT-PMP. The link came after 6.7 s with sample chats, and 2.0 s without.
A friend behind a symmetric NAT, with an empty home folder, ran the page's command and had the full file's reply on llama.cpp in 3.9 and 2.6 s.
Under Wine, the Windows release packed itself, and the unpacked copy joined by the link and chatted.

## Wrong guesses

- That a local address for the seed would be the whole fix. The tracker would then have sent every friend to 192.168.1.2.
- That hairpin NAT was the harmless case. It made the sharer's own seed look like a visitor.
- That one formula for the cost of a first chat would make the page and `show` agree. With a usage profile they still said 6.0 and 6.9 MB, because `show` also counted all popular slices. It now does that only for synthetic models.

## Not done

- Hugging Face was only imitated by a local server. No real router, Mac or Windows machine has been tried, nor a browser's warning about downloads over plain HTTP.
- A tracker at home names its seed as a mirror by the private address, which is of no use outside. Until another peer can be dialled, a friend behind a symmetric NAT counts as cone, and finds out when a punch fails.
- No punch can be arranged to the home's other volunteers, since the tracker never sees their outer ports.
