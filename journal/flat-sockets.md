# Sockets in slices

## Problem

Diameter's `send` and `recv`, the poll, Netty and the trunks' TLS cost about 3.1 µs a request, of the 4 that sixteen times the peak allows. Nearly all of it is paid for each call and not for each byte,
and every turn made two calls on every socket. A short turn was therefore dear, and a long one made each of an attach's dozen queues long.
