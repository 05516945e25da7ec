//! A TLS stream as a [`Connection`].

use std::{
    io, mem,
    pin::Pin,
    task::{Context, Poll, ready},
};

use liveshard_runtime::{Connection, ReadHalf, WriteHalf};
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf, empty, join, sink, split};
use tokio_rustls::{Accept, TlsStream, rustls};

/// rustls reads 4 KiB at a time, which would otherwise be a system call each.
const READ_BUFFER_BYTES: usize = 64 << 10;

type Socket = Box<dyn Connection>;

pub(crate) enum TlsConnection {
    /// The first read or write runs the handshake, so a silent client does not delay the listener.
    Accepting(Accept<Socket>),
    Established(TlsStream<Socket>),
    Failed,
}

impl TlsConnection {
    fn poll_stream(
        &mut self,
        context: &mut Context,
    ) -> Poll<io::Result<Pin<&mut TlsStream<Socket>>>> {
        if let Self::Accepting(handshake) = self {
            let result = ready!(Pin::new(handshake).poll(context));
            *self = Self::Failed;
            *self = Self::Established(result.map_err(explain_tls_error)?.into());
        }
        Poll::Ready(match self {
            Self::Established(stream) => Ok(Pin::new(stream)),
            _ => Err(io::ErrorKind::NotConnected.into()),
        })
    }
}

/// Names the likely misconfiguration behind a failed handshake.
pub(crate) fn explain_tls_error(error: io::Error) -> io::Error {
    let cause = match error.get_ref().and_then(|source| source.downcast_ref()) {
        Some(rustls::Error::InvalidMessage(_)) => {
            "this node has a cluster secret, but the other side has none"
        }
        Some(_) => "the other side has a different cluster secret",
        None => return error,
    };
    io::Error::new(io::ErrorKind::InvalidData, format!("{cause} ({error})"))
}

impl Connection for TlsConnection {
    fn into_halves(self: Box<Self>) -> io::Result<(ReadHalf, WriteHalf)> {
        self.split_stream(Connection::into_halves)
    }

    fn into_bulk_halves(self: Box<Self>) -> io::Result<(ReadHalf, WriteHalf)> {
        self.split_stream(Connection::into_bulk_halves)
    }
}

impl TlsConnection {
    fn split_stream(
        self,
        split_socket: impl FnOnce(Socket) -> io::Result<(ReadHalf, WriteHalf)>,
    ) -> io::Result<(ReadHalf, WriteHalf)> {
        let Self::Established(mut stream) = self else {
            return Err(io::ErrorKind::NotConnected.into());
        };
        // Splitting the socket registers it with the calling executor.
        let (socket, _) = stream.get_mut();
        let (reader, writer) = split_socket(mem::replace(socket, Box::new(join(empty(), sink()))))?;
        let reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
        *socket = Box::new(join(reader, writer));
        let (reader, writer) = split(stream);
        Ok((Box::new(reader), Box::new(writer)))
    }
}

impl AsyncRead for TlsConnection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_stream(context))?.poll_read(context, buffer)
    }
}

impl AsyncWrite for TlsConnection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_stream(context))?.poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_stream(context))?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_stream(context))?.poll_shutdown(context)
    }
}
