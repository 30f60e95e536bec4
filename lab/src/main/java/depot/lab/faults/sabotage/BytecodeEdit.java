package depot.lab.faults.sabotage;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;

/// A change to the bytecode of one method, its lambdas included. The shipped program has no
/// switches; the lab edits copies of its classes instead.
sealed interface BytecodeEdit {
  String className();

  String method();

  /// Writes the element's replacement, if it is one that this edit is for.
  boolean replace(CodeBuilder code, CodeElement element);

  /// Calls one of the [PlantedMethods], with the receiver and the arguments, in place of `called`.
  record Call(String className, String method, String called, String replacement)
      implements BytecodeEdit {
    @Override
    public boolean replace(CodeBuilder code, CodeElement element) {
      if (!(element instanceof InvokeInstruction call && call.name().equalsString(called))) {
        return false;
      }
      invoke(code, replacement);
      return true;
    }
  }

  /// Passes what `called` returns through one of the [PlantedMethods].
  record Result(String className, String method, String called, String replacement)
      implements BytecodeEdit {
    @Override
    public boolean replace(CodeBuilder code, CodeElement element) {
      if (!(element instanceof InvokeInstruction call && call.name().equalsString(called))) {
        return false;
      }
      invoke(code.with(call), replacement);
      return true;
    }
  }

  record Constant(String className, String method, ConstantDesc shipped, ConstantDesc instead)
      implements BytecodeEdit {
    @Override
    public boolean replace(CodeBuilder code, CodeElement element) {
      if (!(element instanceof ConstantInstruction constant
          && constant.constantValue().equals(shipped))) {
        return false;
      }
      code.loadConstant(instead);
      return true;
    }
  }

  /// Makes every two longs compare as equal, which silences a check that they are.
  record AlwaysEqual(String className, String method) implements BytecodeEdit {
    @Override
    public boolean replace(CodeBuilder code, CodeElement element) {
      if (!(element instanceof Instruction instruction && instruction.opcode() == Opcode.LCMP)) {
        return false;
      }
      code.pop2().pop2().iconst_0();
      return true;
    }
  }

  private static void invoke(CodeBuilder code, String replacement) {
    Method found =
        Arrays.stream(PlantedMethods.class.getMethods())
            .filter(candidate -> candidate.getName().equals(replacement))
            .findFirst()
            .orElseThrow();
    code.invokestatic(
        ClassDesc.of(PlantedMethods.class.getName()),
        replacement,
        MethodType.methodType(found.getReturnType(), found.getParameterTypes())
            .describeConstable()
            .orElseThrow());
  }

  /// @throws IllegalStateException if there is nothing to change, as after a renaming
  default byte[] applyTo(byte[] classFile) {
    var changed = new AtomicBoolean();
    String names = "%1$s|lambda\\$%1$s\\$\\d+".formatted(method());
    ClassFile format = ClassFile.of();
    byte[] edited =
        format.transformClass(
            format.parse(classFile),
            ClassTransform.transformingMethodBodies(
                candidate -> candidate.methodName().stringValue().matches(names),
                (code, element) -> {
                  if (replace(code, element)) {
                    changed.set(true);
                  } else {
                    code.with(element);
                  }
                }));
    if (!changed.get()) {
      throw new IllegalStateException(this + " no longer fits the code");
    }
    return edited;
  }
}
