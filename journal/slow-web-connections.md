# When a connection to a web server is given up

**Decision.** A request may wait eight times as long as its server's requests usually do, and fall a second behind that. Then its remainder is asked for on another connection. After three such tries only the old rule holds: 32 KiB in 20 s. This stands.

## The problem

With every fourth connection at 5 kB/s, on a link of 200 Mbit/s, 90% of 135 MB came in 6 s and the rest had not come after 60 s. A silent connection cost 20 s.
With the new rule the same pull ends after 6 s (one run, on real packets).

## Options

- **A higher fixed floor** would cut every connection on a slow link, where sixteen share it. Not built.
- **Asking twice,** and taking whichever answer comes first, loses nothing by a wrong guess. But two answers would fill one buffer, and a body that is given up keeps what it has brought anyway. Not built.
- **A token bucket on waiting,** which is the rule above. It is one timer, for a silent answer and a slow one alike.

## What the rule needed

- **A slow request must not be judged by itself.** At the end of a download only slow requests are left, and within seconds the average is theirs. So each request is held to the best average that it has seen.
- **The last try gets the whole 20 s.** Sharing 20 s among all the tries would fail a server that always takes 12 s to answer.
- **A server with no whole answer yet has no usual speed.** The first version hurried those too, and a test of a server that only drips showed it. They keep the old rule.
- **Reconnections are bounded.** Each follows at least a second of waiting, and a range gets three in a row. The count starts again only after 256 KiB.

Two lags in a row, or a silence, also mark the address. New connections prefer another, or else ask for small segments, since a path that drops large packets without saying so looks the same.
The other addresses get only 0.7 s. At first they had the whole timeout, so on a machine with broken IPv6 one pause of the link made every new connection wait 15 s.
