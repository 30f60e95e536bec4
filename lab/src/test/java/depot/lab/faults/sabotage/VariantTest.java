package depot.lab.faults.sabotage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class VariantTest {
  /// If this fails after a refactoring, aim the edit at the guard's new place.
  @ParameterizedTest
  @EnumSource
  void everyEditStillFitsTheCode(Sabotage bug, @TempDir Path classes) throws IOException {
    new Variant(true, Optional.of(bug)).writeClasses(classes);

    for (Edit edit : bug.edits) {
      Path edited = classes.resolve(edit.className().replace('.', '/') + ".class");
      assertThat(ClassFile.of().verify(edited)).isEmpty();
    }
  }
}
