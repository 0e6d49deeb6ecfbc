"""Authenticated, framed and paced sockets."""

from cotune.transport.channel import Channel, ChannelClosed, Server, ask, connect, serve
from cotune.transport.handshake import Refused

__all__ = ["Channel", "ChannelClosed", "Refused", "Server", "ask", "connect", "serve"]
