package io.callswitch.simulation.planted;

import io.callswitch.simulation.planted.PlantedBug.Site;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Loads a second copy of the product, with the hooks of every {@link PlantedBug} inserted. */
final class MutatingClassLoader extends ClassLoader {
    MutatingClassLoader() {
        super(MutatingClassLoader.class.getClassLoader());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("io.callswitch.")) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (input == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = insertHooks(name, input.readAllBytes());
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException exception) {
            throw new ClassNotFoundException(name, exception);
        }
    }

    private byte[] insertHooks(String className, byte[] original) {
        List<Site> sites = Arrays.stream(PlantedBug.values())
                .flatMap(bug -> bug.getSites().stream())
                .filter(site -> site.className().equals(className))
                .toList();
        if (sites.isEmpty()) {
            return original;
        }
        var unmatchedSites = new ArrayList<>(sites);
        CodeTransform transform = (code, element) -> {
            List<Site> matches = sites.stream()
                    .filter(site -> element instanceof InvokeInstruction call
                            && call.name().equalsString(site.calledMethod()))
                    .toList();
            unmatchedSites.removeAll(matches);
            matches.stream().filter(Site::beforeCall).forEach(site -> invokeHook(code, site));
            code.with(element);
            matches.stream().filter(site -> !site.beforeCall()).forEach(site -> invokeHook(code, site));
        };
        ClassFile classFile = ClassFile.of(
                ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(getParent())));
        byte[] mutated =
                classFile.transformClass(classFile.parse(original), ClassTransform.transformingMethodBodies(transform));
        if (!unmatchedSites.isEmpty()) {
            // The simulation does not catch this error, so it cannot pass for a detected bug.
            throw new LinkageError("These call sites no longer exist: " + unmatchedSites);
        }
        return mutated;
    }

    /** A hook with two parameters also reads the reference below the top of the operand stack. */
    private static void invokeHook(CodeBuilder code, Site site) {
        Method hook = Arrays.stream(BugHooks.class.getMethods())
                .filter(method -> method.getName().equals(site.hookName()))
                .findFirst()
                .orElseThrow();
        if (hook.getParameterCount() == 2) {
            TypeKind kind = TypeKind.from(hook.getReturnType());
            int slot = code.allocateLocal(kind);
            code.storeLocal(kind, slot).dup().loadLocal(kind, slot);
        }
        MethodType type = MethodType.methodType(hook.getReturnType(), hook.getParameterTypes());
        code.invokestatic(
                ClassDesc.of(BugHooks.class.getName()),
                hook.getName(),
                type.describeConstable().orElseThrow());
    }
}
