package depot.lab.faults.sabotage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ProgramVariantTest {
  /// If this fails after a refactoring, update the edit to the guard's new class and method.
  @ParameterizedTest
  @EnumSource
  void everyEditStillFitsTheCode(PlantedBug bug, @TempDir Path classes) throws IOException {
    new ProgramVariant(true, Optional.of(bug)).writeClasses(classes);

    verify(bug.edits, classes);
  }

  @ParameterizedTest
  @EnumSource
  void everyEditOfTheSimulationStillFitsTheCode(SimulatedBug bug, @TempDir Path classes)
      throws IOException {
    bug.writeClasses(classes);

    verify(bug.edits, classes);
  }

  private static void verify(List<BytecodeEdit> edits, Path classes) throws IOException {
    for (BytecodeEdit edit : edits) {
      Path edited = classes.resolve(edit.className().replace('.', '/') + ".class");
      assertThat(ClassFile.of().verify(edited)).isEmpty();
    }
  }
}
