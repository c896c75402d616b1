# TLS

## Problem

Every connection off loopback must be encrypted. A one-core node may face thousands of handshakes at once, while its event loop must
keep every commit under 200 ms. The cipher is not the limit: AES-GCM runs at several GB/s, so a purchase's 6 KB costs a few
microseconds at each hop. The handshake is, at hundreds of microseconds each.

## Provider

Netty's `SslHandler` on in-memory channels, TLS 1.3 with an ECDSA P-256 certificate, on 8 cores of a shared AMD EPYC machine. Times are the
server's side only. Three alternating runs; the third run of BoringSSL ended before the last two rows.

| | JDK 25 | BoringSSL (netty-tcnative) |
| --- | --- | --- |
| Handshakes 2 to 200, each | 1,692, 3,751, 3,138 µs | 734, 1,150, 698 µs |
| Handshakes 2,001 to 5,000, each | 655, 1,020, 589 µs | 302, 394, 350 µs |
| Heap for each connection | 6.4 KB | 2.6 KB |
| Other resident memory for each connection | 1.2, 3.8, 2.5 KB | 6.3, 15.6, 6.4 KB |
| 6,000 bytes in and 64 out | 7.8, 10.4, 9.5 µs | 7.9, 7.6 µs |
| 64 KiB in and 64 bytes out | 35, 29, 37 µs | 21, 14 µs |
| Garbage for the 6,000 bytes, both ends | 6.3 KB | 1.2 KB |

BoringSSL halves the handshake, needs little warm-up, and makes a fifth of the garbage, so it is used. Netty falls back to the JDK where
the library does not load.

## Keeping handshakes off the event loop

Even at 350 µs, 7,500 handshakes would occupy a loop for 2.6 s. Netty can delegate an engine's tasks to an executor, but that leaves accepts,
the rest of the handshake and SCRAM on the loop, and was not tried. Instead a login thread does all of it, and then moves the channel to the
event loop. On one core the kernel's scheduler interleaves the two threads. That case was not measured.

The earlier limit refused the 10,001st unauthenticated connection with an error. `LoginGate` stops accepting instead, so a burst waits in
the kernel's backlog.

## HTTP

The first version used the JDK's `HttpsServer`. It answers plaintext with a TLS alert, which curl reports as "Received HTTP/0.9 when not
allowed", and it is given its `SSLContext` once, so a renewed certificate would need a restart. Netty now terminates TLS in front of the JDK's server.

## Cost

docs/benchmarks.md has the figures. Two earlier attempts on a machine that was shared with other jobs gave latencies of seconds with and
without TLS, and were discarded.
