"""Encrypted, framed and paced sockets."""

from cotune.transport.channel import Channel, ChannelClosed, Server, ask, connect, serve
from cotune.transport.tls import Refused, Revoked

__all__ = ["Channel", "ChannelClosed", "Refused", "Revoked", "Server", "ask", "connect", "serve"]
