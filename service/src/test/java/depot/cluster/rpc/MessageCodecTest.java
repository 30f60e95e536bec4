package depot.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.cluster.FormatSamples;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageCodecTest {
  record Sample(List<String> required, @Nullable String nullable, Optional<String> optional) {}

  @ParameterizedTest
  @ValueSource(
      strings = {"{'required':[]}", "{'required':[],'nullable':null,'optional':null,'newer':1}"})
  void onlyNullableAndOptionalComponentsMayBeAbsent(String json) {
    assertThat(decode(json)).isEqualTo(new Sample(List.of(), null, Optional.empty()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "{}", "{'required':null}", "{'required':[null]}"})
  void anyOtherNullIsMalformed(String json) {
    assertThatIllegalArgumentException().isThrownBy(() -> decode(json));
  }

  @Test
  void aPackedMessageHasAFixedLayoutAndAHeaderWithinItsBytes() throws IOException {
    var codec = MessageCodec.packed(String.class);
    FormatSamples.checkBinary(
        "packed message",
        HeaderAndPayload.class,
        codec::decode,
        read -> codec.encode(HeaderAndPayload.of((String) read.header(), read.payload())));
    for (byte[] bytes : List.of(new byte[3], new byte[] {0, 0, 0, 1}, new byte[] {-1, 0, 0, 0})) {
      assertThatIllegalArgumentException().isThrownBy(() -> codec.decode(bytes));
    }
  }

  private static Sample decode(String json) {
    return MessageCodec.json(Sample.class).decode(("\1" + json.replace('\'', '"')).getBytes(UTF_8));
  }
}
