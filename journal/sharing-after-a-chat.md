# Going on sharing after `kestrel run`

**Decision.** After a chat at a terminal, and with the user's consent, `run` leaves a process that uploads for ten minutes. That process gives the data folder up to any command that needs it. This stands.

## The problem

The scenarios assume that a chatter stays for minutes. The real `kestrel run` exited 0.1 s after its last token, just when it had most to give.

## Options

| option | why, or why not |
|---|---|
| keep `run` in the foreground | Users would press Ctrl-C. |
| start `serve` in the background | That opens the chat APIs to every user of the machine, which nobody has agreed to. |
| start a background node first, and chat through its socket | No connection would be lost. But later chats would get its settings, `--private` would be refused, and the first chat comes before the consent. |
| **hand over after the chat** | The neighbours are lost, and come back by lookups. Every other command behaves as before. |

The process is the usual chatter with the usual control socket, under the hidden command `linger`. `list`, `show` and `ps` ask it. Any other command that needs the folder ends it first, and so does a setting that needs a restart, or a monthly cap.
It loads no model and resumes no download.

The question comes after the reply, while the node is still uploading. Only `y` or `n` is saved, since the line may be a command that was typed ahead for the shell. It waits 30 s.
A script is anything whose input, output or errors are not a terminal. A link counts as metered if it has a `monthly-cap`; the system's own flag for that is not read.

## What it gains

These are single runs on virtual packets, with `--no-profile`, and no turn was wrong or failed. In the second column each chatter's process really ends, and a new one stays for 600 s.
That is `HANDOVER=1` in [the trials' patch](archive/first-wait.patch), with `stay_s` changed.

| worst / mean excess, s | leaving at once | handing over |
|---|---|---|
| `flat-half`, seed 7201 | 33.5 / 18.4 | 26.5 / 12.2 |
| `flat-launch`, seed 7101 | 28.6 / 10.5 | 25.0 / 9.8 |

A simulation of a large crowd had given 2.4 times in the mean, and we see 1.5 and 1.07. We take the cause to be that these crowds arrive within about one chat's length, so few are left to gain from those who have finished.
What the restart itself costs, beside a process that never stops, was not measured.
