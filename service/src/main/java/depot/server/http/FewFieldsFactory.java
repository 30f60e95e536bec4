package depot.server.http;

import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;

/// HTTP with a limit on the number of a request's headers and trailers. Jetty limits only their
/// bytes, and a header of five bytes takes 130 in the heap.
final class FewFieldsFactory extends HttpConnectionFactory {
  static final int MAX_FIELDS = 100;

  FewFieldsFactory(HttpConfiguration settings) {
    super(settings);
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint socket) {
    var connection = new CountingConnection(getHttpConfiguration(), connector, socket);
    connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
    return configure(connection, connector, socket);
  }

  private static final class CountingConnection extends HttpConnection {
    CountingConnection(HttpConfiguration settings, Connector connector, EndPoint socket) {
      super(settings, connector, socket);
    }

    @Override
    protected RequestHandler newRequestHandler() {
      return new FieldCounter();
    }

    private final class FieldCounter extends RequestHandler {
      private int fields;

      @Override
      public void messageBegin() {
        fields = 0;
        super.messageBegin();
      }

      @Override
      public void parsedHeader(HttpField field) {
        count();
        super.parsedHeader(field);
      }

      @Override
      public void parsedTrailer(HttpField field) {
        count();
        super.parsedTrailer(field);
      }

      private void count() {
        if (++fields > MAX_FIELDS) {
          throw new HttpException.RuntimeException(
              431, "it has more than %s headers".formatted(MAX_FIELDS));
        }
      }
    }
  }
}
