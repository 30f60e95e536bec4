package depot.cli.nodes;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class BackupOptionsTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --backup-store=backups                                                       | absolute path
          --backup-store=s3://bucket/prefix                                            | https://HOST/BUCKET/PREFIX
          --backup-store=http://127.0.0.1:1/bucket                                     | needs --backup-key-file
          --backup-store=http://127.0.0.1:1 --backup-key-file=GOOD                     | https://HOST/BUCKET/PREFIX
          --backup-store=http://id:hunter2@127.0.0.1:1/bucket --backup-key-file=GOOD   | no key
          --backup-store=http://id:hunter2^@127.0.0.1:1/bucket --backup-key-file=GOOD  | https://HOST/BUCKET/PREFIX
          --backup-store=http://127.0.0.1:1/bucket --backup-key-file=id:hunter2        | cannot be read
          --backup-store=http://127.0.0.1:1/bucket --backup-key-file=BAD               | ACCESS_KEY:SECRET_KEY
          --backup-key-file=GOOD                                                       | needs --backup-store
          --backup-store=/backups --backups-kept=0                                     | from 1 to
          --backup-store=/backups --backup-every-hours=NaN                             | from 0 to
          """)
  void aMistakeIsNamedWithoutQuotingAKey(String options, String complaint) throws IOException {
    String[] arguments =
        options
            .replace(
                "GOOD", Files.writeString(directory.resolve("good"), "id:hunter2\r\n").toString())
            .replace("BAD", Files.writeString(directory.resolve("bad"), "hunter2").toString())
            .split(" ", -1);
    assertThatThrownBy(CommandLine.populateCommand(new BackupOptions(), arguments)::read)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(complaint)
        .hasMessageNotContaining("hunter2")
        .hasNoCause();
  }
}
